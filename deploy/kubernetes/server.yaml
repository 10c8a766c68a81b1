# Servers of the home that nightly.yaml writes. They need no restart for a new run.
# First: kubectl create secret generic graphquilt-token --from-file=token=<(openssl rand -hex 32)
# VALIDATED OFFLINE ONLY: it has been checked against the schemas, and never applied to a live cluster.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: graphquilt-server
spec:
  replicas: 2
  selector:
    matchLabels: {app.kubernetes.io/name: graphquilt-server}
  template:
    metadata:
      labels: {app.kubernetes.io/name: graphquilt-server}
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: server
          image: graphquilt:latest
          args:
            - graphquilt
            - serve
            - --home=s3://vectors/home
            - --host=0.0.0.0
            - --workers=4
            - --preload=product
            - --token-file=/etc/graphquilt/token/token
            - --tls-certificate=/etc/graphquilt/tls/tls.crt
            - --tls-key=/etc/graphquilt/tls/tls.key
          envFrom:
            - secretRef: {name: graphquilt-bucket}
          ports:
            - {name: https, containerPort: 8000}
          # Nothing is answered while the first run is loading.
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 10
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
          lifecycle:
            # The service takes a moment to stop sending us requests.
            preStop:
              sleep: {seconds: 5}
          resources:
            requests: {cpu: "4", memory: 8Gi}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tmp, mountPath: /tmp}
            - {name: token, mountPath: /etc/graphquilt/token}
            - {name: tls, mountPath: /etc/graphquilt/tls}
      volumes:
        - {name: tmp, emptyDir: {}}
        - {name: token, secret: {secretName: graphquilt-token}}
        - {name: tls, secret: {secretName: graphquilt-server-tls}}
---
apiVersion: v1
kind: Service
metadata:
  name: graphquilt-server
spec:
  selector: {app.kubernetes.io/name: graphquilt-server}
  ports:
    - {name: https, port: 443, targetPort: https}
