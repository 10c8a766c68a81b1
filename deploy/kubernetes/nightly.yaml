# The driver of each night's run, on the Dask cluster of cluster.yaml. It also writes each [[output]] of the home.
# VALIDATED OFFLINE ONLY: it has been checked against the schemas, and never applied to a live cluster.
apiVersion: batch/v1
kind: CronJob
metadata:
  name: graphquilt
spec:
  schedule: "0 1 * * *"
  timeZone: Etc/UTC
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      activeDeadlineSeconds: 21600
      backoffLimit: 5
      podFailurePolicy:
        rules:
          # Bad input, and a run that was refused or held, need a person.
          - action: FailJob
            onExitCodes: {operator: In, values: [2, 3]}
          # An eviction does not count as a try.
          - action: Ignore
            onPodConditions:
              - {type: DisruptionTarget, status: "True"}
      template:
        metadata:
          labels: {app.kubernetes.io/name: graphquilt-driver}
        spec:
          restartPolicy: Never
          automountServiceAccountToken: false
          securityContext:
            runAsNonRoot: true
            seccompProfile: {type: RuntimeDefault}
          affinity:
            nodeAffinity:
              requiredDuringSchedulingIgnoredDuringExecution:
                nodeSelectorTerms:
                  - matchExpressions:
                      - {key: karpenter.sh/capacity-type, operator: NotIn, values: [spot]}
          containers:
            - name: driver
              image: graphquilt:latest
              args:
                - graphquilt
                - run
                - s3://graphs/latest
                - --home=s3://vectors/home
                - --run-id=$(RUN_ID)
                - --scheduler=tcp://graphquilt-scheduler:8786
              env:
                # Every pod of one night has the same job, so a new pod resumes the run.
                - name: RUN_ID
                  valueFrom:
                    fieldRef:
                      fieldPath: metadata.labels['batch.kubernetes.io/job-name']
              envFrom:
                - secretRef: {name: graphquilt-bucket}
              resources:
                requests: {cpu: "2", memory: 8Gi}
              securityContext:
                readOnlyRootFilesystem: true
                allowPrivilegeEscalation: false
                capabilities: {drop: [ALL]}
              volumeMounts:
                - {name: tmp, mountPath: /tmp}
          volumes:
            - {name: tmp, emptyDir: {}}
