# A Dask cluster for Dask's Kubernetes operator, with the image of deploy/Containerfile.
# VALIDATED OFFLINE ONLY: it has been checked against the schemas, and never applied to a live cluster.
#
# The secret `graphquilt-bucket` holds AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION.
# The containers have `args` and no `command`, because the image's entry point supplies the compiled kernels.
apiVersion: kubernetes.dask.org/v1
kind: DaskCluster
metadata:
  name: graphquilt
spec:
  worker:
    replicas: 20
    spec:
      automountServiceAccountToken: false
      securityContext: &pod-security
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      # On SIGTERM a worker hands its scratch to the others, and then leaves.
      terminationGracePeriodSeconds: 120
      affinity:
        nodeAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              preference:
                matchExpressions:
                  - {key: karpenter.sh/capacity-type, operator: In, values: [spot]}
        # Scratch has two copies, which should not be on one machine.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  dask.org/cluster-name: graphquilt
                  dask.org/component: worker
      # They go to different zones, so no zone should have most of the workers.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              dask.org/cluster-name: graphquilt
              dask.org/component: worker
      containers:
        - name: worker
          image: graphquilt:latest
          # The operator sets DASK_WORKER_NAME and DASK_SCHEDULER_ADDRESS. Keep the threads equal to the CPUs.
          args: [dask, worker, --name, $(DASK_WORKER_NAME), --nthreads, "8", --local-directory, /scratch]
          env:
            - name: GRAPHQUILT_ZONE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['topology.kubernetes.io/zone']
          envFrom:
            - secretRef: {name: graphquilt-bucket}
          resources:
            requests: {cpu: "8", memory: 32Gi, ephemeral-storage: 100Gi}
            limits: {cpu: "8", memory: 32Gi}
          securityContext: &container-security
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tmp, mountPath: /tmp}
            - {name: scratch, mountPath: /scratch}
      volumes:
        - {name: tmp, emptyDir: {}}
        - {name: scratch, emptyDir: {}}
  scheduler:
    spec:
      automountServiceAccountToken: false
      securityContext: *pod-security
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions:
                  - {key: karpenter.sh/capacity-type, operator: NotIn, values: [spot]}
      containers:
        - name: scheduler
          image: graphquilt:latest
          args: [dask, scheduler]
          ports:
            - {name: tcp-comm, containerPort: 8786, protocol: TCP}
            - {name: http-dashboard, containerPort: 8787, protocol: TCP}
          readinessProbe:
            httpGet: {port: http-dashboard, path: /health}
          resources:
            requests: {cpu: "1", memory: 4Gi}
          securityContext: *container-security
          volumeMounts:
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: tmp, emptyDir: {}}
    service:
      type: ClusterIP
      selector:
        dask.org/cluster-name: graphquilt
        dask.org/component: scheduler
      ports:
        - {name: tcp-comm, port: 8786, targetPort: tcp-comm, protocol: TCP}
        - {name: http-dashboard, port: 8787, targetPort: http-dashboard, protocol: TCP}
---
# Whoever reaches Dask can run code with the bucket's keys. So admit only its own pods, the driver and the operator.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: graphquilt
spec:
  podSelector:
    matchLabels: {dask.org/cluster-name: graphquilt}
  ingress:
    - from:
        - podSelector:
            matchLabels: {dask.org/cluster-name: graphquilt}
        - podSelector:
            matchLabels: {app.kubernetes.io/name: graphquilt-driver}
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: dask-operator}
