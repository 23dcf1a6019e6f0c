#!/usr/bin/env bash
# Installs the Helm chart on a real control plane on loopback, and checks where its pods land and which may be evicted.
# The machines are only objects, so no container runs. Pods are marked ready by hand.
#
#   scripts/chart-on-kubernetes.sh [STORES]
#
# It needs bin/fanout, helm, openssl, and etcd, kubectl and Kubernetes's servers, as from conda-forge's etcd, kubernetes-client and kubernetes-server.
# PORT   the first of three free ports (26443)
set -euo pipefail

root=$(cd "$(dirname "$0")/.." && pwd)
fanout=${FANOUT:-$root/bin/fanout} stores=${1:-1200} port=${PORT:-26443}
dir=$(mktemp -d)
trap 'kill -KILL $(jobs -p) 2>/dev/null || true; wait 2>/dev/null; rm -rf "$dir"' EXIT
cd "$dir"
export KUBECONFIG=$dir/config KUBECACHEDIR=$dir/cache

await() {
	for _ in $(seq 600); do
		"$@" >/dev/null 2>&1 && return
		sleep 1
	done
	echo "still fails: $*" >&2
	exit 1
}

start_control_plane() {
	local token
	token=$(openssl rand -hex 16)
	echo "$token,admin,1,system:masters" >tokens
	openssl genrsa -out key.pem 2>/dev/null
	etcd --data-dir etcd --unsafe-no-fsync --listen-client-urls "http://127.0.0.1:$((port + 1))" --advertise-client-urls "http://127.0.0.1:$((port + 1))" \
		--listen-peer-urls "http://127.0.0.1:$((port + 2))" 2>etcd.log &
	kube-apiserver --etcd-servers "http://127.0.0.1:$((port + 1))" --bind-address 127.0.0.1 --secure-port "$port" --cert-dir tls --token-auth-file tokens \
		--advertise-address 127.0.0.1 --endpoint-reconciler-type none --authorization-mode RBAC --disable-admission-plugins TaintNodesByCondition \
		--service-account-key-file key.pem --service-account-signing-key-file key.pem --service-account-issuer fanout --service-cluster-ip-range 10.0.0.0/24 2>api.log &
	await test -s tls/apiserver.crt
	{
		kubectl config set-cluster c --server "https://127.0.0.1:$port" --certificate-authority "$dir/tls/apiserver.crt"
		kubectl config set-credentials u --token "$token"
		kubectl config set-context c --cluster c --user u
		kubectl config use-context c
	} >/dev/null
	await kubectl get --raw /readyz
	local shared=(--kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0 --kube-api-qps 500 --kube-api-burst 500)
	kube-controller-manager "${shared[@]}" --controllers statefulset,disruption,serviceaccount 2>controllers.log &
	kube-scheduler "${shared[@]}" --pod-max-in-unschedulable-pods-duration 10s 2>scheduler.log &
	await kubectl get serviceaccount default
	kubectl label namespace default pod-security.kubernetes.io/enforce=restricted
	for zone in a b c; do
		echo "{apiVersion: v1, kind: Node, metadata: {name: machine-$zone, labels: {topology.kubernetes.io/zone: $zone}},
			status: {capacity: {cpu: 5000, memory: 20Ti, pods: 2000}}}" | tr -d '\t' | sed '1i ---' | kubectl create -f -
	done
}

pods() { kubectl get pods --no-headers -o custom-columns=NAME:metadata.name,MACHINE:spec.nodeName; }
has() { [ "$("${@:2}" | wc -l)" -eq "$1" ]; }

# Sends a request for each line of its input, which has a path and a body, and prints the statuses.
send() {
	local token path body
	token=$(cut -d, -f1 tokens)
	while read -r path body; do
		printf 'next\nurl https://127.0.0.1:%s%s\nrequest %s\ndata %s\nheader "Content-Type: %s"\n' "$port" "$path" "$1" "$body" "$2"
		printf 'oauth2-bearer %s\ncacert tls/apiserver.crt\noutput /dev/null\nwrite-out "%%{http_code}\\n"\n' "$token"
	done | tail -n +2 | curl --silent --config - | sort | uniq -c | xargs
}
patch() { send PATCH application/merge-patch+json; }
evict() { sed "s|.*|$api/pods/&/eviction {\"apiVersion\":\"policy/v1\",\"kind\":\"Eviction\",\"metadata\":{\"name\":\"&\"}}|" | send POST application/json; }
expect() {
	echo "$1: $2"
	[ "$2" = "$3" ] || { echo "expected $3" >&2; exit 1; }
}
api=/api/v1/namespaces/default

start_control_plane
"$fanout" topology --kubernetes fanout --stores "$stores" --queries 6 >topology.yaml
"$fanout" certs --topology topology.yaml --out certs >/dev/null
for zone in a b c; do
	mkdir "$zone"
	cp certs/nodes/fanout-*-"$zone"-*.pem "$zone"
	kubectl create secret generic "credentials-$zone" --from-file "$zone"
done
helm install fanout "$root/deploy/helm/fanout" --set-file topology=topology.yaml --set founding=true,image.repository=fanout,backup.to=s3://backups \
	--set zones.a=a,zones.b=b,zones.c=c,credentialsSecrets.a=credentials-a,credentialsSecrets.b=credentials-b,credentialsSecrets.c=credentials-c \
	--set 'ingress.enabled=true,ingress.hosts={metrics.example},serviceAccount.create=true' >/dev/null
nodes=$((stores + 6)) zone=$((stores / 3))
await has "$nodes" pods

# In place of a provisioner, every claim is bound to one volume that any machine can reach.
echo '{"apiVersion": "v1", "kind": "PersistentVolume", "metadata": {"name": "disk"},
	"spec": {"capacity": {"storage": "1Ti"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/unused"}}}' | kubectl create -f -
bound='{"metadata":{"annotations":{"pv.kubernetes.io/bind-completed":"yes"}},"spec":{"volumeName":"disk"}}'
expect "claims bound" "$(pods | awk -v body="$bound" -v api=$api '{ print api "/persistentvolumeclaims/data-" $1, body }' | patch)" "$nodes 200"
await has 0 kubectl get pods -o name --field-selector spec.nodeName=
expect "pods in their own zones" "$(pods | grep -cE '^fanout-[a-z]+-(.)-[0-9]+ +machine-\1$')" "$nodes"

ready='{"status":{"phase":"Running","conditions":[{"type":"Ready","status":"True"}]}}'
expect "pods ready" "$(pods | awk -v body="$ready" -v api=$api '{ print api "/pods/" $1 "/status", body }' | patch)" "$nodes 200"
closed_budgets() { kubectl get pdb -o 'jsonpath={range .items[?(@.status.disruptionsAllowed==0)]}{.metadata.name}{"\n"}{end}'; }
await has 0 closed_budgets
in_zone() { pods | awk -v machine="machine-$1" '$2 == machine { print $1 }'; }
expect "evictions from one zone" "$(in_zone a | evict)" "$((zone + 2)) 201"
expect "evictions from a second" "$(in_zone b | evict)" "$((zone + 2)) 429"
