"""Installs the chart on a real API server, and runs its pods' commands from the image's files.

It stands in for the kubelet: each pod gets a network namespace, its volumes, its user and a read-only root.
image_test.sh starts it in the namespace 10.9.1.0 of with_machines.sh.
"""

import base64
import json
import os
import shlex
import shutil
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
ROLES = ("coordinator", "merger", "video", "audio", "ingest", "edge")
DOMAIN = "live.media.svc.cluster.local"
PUBLIC_DOMAIN = "live.example.com"
INSTALL_COMMAND = (
    f"helm upgrade --install live {REPOSITORY}/deploy/helm/tracksplit --set image=tracksplit"
    f" --set zones={{a,b,c}} --set publicDomain={PUBLIC_DOMAIN}"
    " --set config.cluster.retention_s=30 --set merger.count=1"
)


def run_command(command: str) -> str:
    result = subprocess.run(shlex.split(command), text=True, capture_output=True, check=False)
    assert result.returncode == 0 and "Warning" not in result.stderr, f"{command}: {result.stderr}"
    return result.stdout


def wait_until(is_done: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + 180
    while not is_done():
        assert time.monotonic() < deadline, f"timeout: {description}"
        time.sleep(0.5)


def start_process(stack: ExitStack, name: str, command: list[str]) -> subprocess.Popen[bytes]:
    with open(f"{name}.log", "a") as log_file:
        process = stack.enter_context(subprocess.Popen(command, stdout=log_file, stderr=log_file))
    stack.callback(process.kill)
    return process


def start_api_server(stack: ExitStack) -> None:
    run_command("openssl genrsa -out account.key 2048")
    Path("tokens.csv").write_text("secret,admin,admin,system:masters\n")
    start_process(stack, "etcd", ["etcd", "--data-dir=etcd"])
    start_process(stack, "api", shlex.split(
        "kube-apiserver --etcd-servers=http://127.0.0.1:2379 --cert-dir=api --token-auth-file=tokens.csv"
        " --service-account-key-file=account.key --service-account-signing-key-file=account.key"
        " --service-account-issuer=test --service-cluster-ip-range=10.96.0.0/16"
        " --advertise-address=10.9.1.0"))
    os.environ["KUBECONFIG"] = "kubeconfig"
    for arguments in ("set-cluster test --server=https://127.0.0.1:6443 --insecure-skip-tls-verify",
                      "set-credentials admin --token=secret",
                      "set-context test --cluster=test --user=admin --namespace=media", "use-context test"):
        run_command(f"kubectl config {arguments}")
    command = ["kubectl", "get", "--raw=/readyz"]
    wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0, "the API server")
    run_command("kubectl create namespace media")
    run_command("kubectl label namespace media pod-security.kubernetes.io/warn=restricted")


def get_object(reference: str) -> Any:
    return json.loads(run_command(f"kubectl get {reference} --output=json"))


class Pod:
    process: subprocess.Popen[bytes]

    def __init__(self, stateful_set: Any, ordinal: int, address: str) -> None:
        self.name = f"{stateful_set['metadata']['name']}-{ordinal}"
        self.spec = stateful_set["spec"]["template"]["spec"]
        self.container = self.spec["containers"][0]
        self.address = address

    def prepare_volume(self, name: str) -> Path:
        """A volume that the pod does not define is a claim, and outlasts it."""
        directory = Path("volumes", self.name, name).absolute()
        volume: Any = next((each for each in self.spec["volumes"] if each["name"] == name), {})
        if volume:
            shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir(parents=True, exist_ok=True)
        files = {}
        if "secret" in volume:
            encoded_files = get_object(f"secret/{volume['secret']['secretName']}")["data"]
            files = {key: base64.b64decode(value).decode() for key, value in encoded_files.items()}
        if "configMap" in volume:
            files = get_object(f"configmap/{volume['configMap']['name']}")["data"]
        # The kubelet links each file through the directory ..data.
        for file_name, text in files.items():
            (directory / "..data").mkdir(exist_ok=True)
            (directory / "..data" / file_name).write_text(text)
            (directory / file_name).symlink_to(Path("..data", file_name))
        os.chown(directory, 0, self.spec["securityContext"]["fsGroup"])
        directory.chmod(0o2770)
        return directory

    def start(self, stack: ExitStack, root: str) -> None:
        mounts = {each["mountPath"]: self.prepare_volume(each["name"])
                  for each in self.container["volumeMounts"]}
        for path in mounts:
            Path(root + path).mkdir(parents=True, exist_ok=True)
        mounts |= {path: Path(path) for path in ("/dev", "/proc", "/sys", "/etc/hosts")}
        security = self.spec["securityContext"]
        arguments = [each.replace("$(POD_NAME)", self.name) for each in self.container["args"]]
        script = " && ".join([
            f"mount --bind -o ro {root} {root}",
            *(f"mount --rbind {source} {root}{path}" for path, source in mounts.items()),
            "exec env -i PATH=/usr/sbin:/usr/bin chroot"
            f" --userspec={security['runAsUser']}:{security['runAsGroup']} {root}"
            f" setpriv --no-new-privs tracksplit {shlex.join(arguments)}"])
        command = ["ip", "netns", "exec", self.address, "sh", "-c", script]
        self.process = start_process(stack, self.name, command)

    def passes_probe(self, kind: str) -> bool:
        assert self.process.poll() is None, Path(f"{self.name}.log").read_text()
        probe = self.container[kind]["httpGet"]
        port = {each["name"]: each["containerPort"] for each in self.container["ports"]}[probe["port"]]
        url = f"{probe['scheme'].lower()}://{self.address}:{port}{probe['path']}"
        # The kubelet does not verify the certificate either.
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        with suppress(OSError), urllib.request.urlopen(url, timeout=2, context=context):
            return True
        return False

    def wait_until_ready(self) -> None:
        for kind in ("startupProbe", "livenessProbe", "readinessProbe"):
            wait_until(lambda: self.passes_probe(kind), f"{kind} of {self.name}")


def install_chart() -> None:
    run_command("tracksplit credentials --authority authority --output credentials"
                f" --hosts *.{DOMAIN},*.{PUBLIC_DOMAIN}")
    for role in ROLES:
        run_command(f"kubectl create secret generic live-{role} --from-file=credentials/{role}")
    run_command(f"{INSTALL_COMMAND} --set edge.maxCount=2 --set video.maxCount=3"
                " --set clientCertificateSecret=public")
    assert len(get_object("horizontalpodautoscalers")["items"]) == 6
    assert len(get_object("poddisruptionbudgets")["items"]) == len(ROLES)
    assert get_object("service/live-edge-z2-1")["spec"]["type"] == "LoadBalancer"
    run_command(INSTALL_COMMAND)


def list_pods() -> list[Pod]:
    pods: list[Pod] = []
    for stateful_set in get_object("statefulsets")["items"]:
        for ordinal in range(stateful_set["spec"]["replicas"]):
            pods.append(Pod(stateful_set, ordinal, f"10.9.1.{len(pods) + 1}"))
    Path("hosts").write_text("127.0.0.1 localhost\n" + "".join(
        f"{pod.address} {pod.name}.{DOMAIN} {pod.name}.{PUBLIC_DOMAIN}\n" for pod in pods))
    run_command("mount --bind hosts /etc/hosts")
    return pods


def check_chart(root: str) -> None:
    with ExitStack() as stack:
        start_api_server(stack)
        install_chart()
        pods = list_pods()
        Path(root, "etc/hosts").touch()
        for pod in pods:
            pod.start(stack, root)
        for pod in pods:
            pod.wait_until_ready()
        os.environ.update(
            TRACKSPLIT_CREDENTIALS="credentials", TRACKSPLIT_CA_FILE="credentials/ca.crt",
            TRACKSPLIT_COORDINATORS=",".join(f"live-coordinator-z{zone}-0.{DOMAIN}:7400" for zone in "012"))
        assert f".{PUBLIC_DOMAIN}:8080/live/first/index.m3u8" in run_command("tracksplit show put first")
        # An evicted pod drains and exits cleanly, and its successor has the same name.
        for pod in (pod for pod in pods if pod.name.endswith("-z0-0")):
            pod.process.terminate()
            assert pod.process.wait(pod.spec["terminationGracePeriodSeconds"]) == 0, pod.name
            pod.start(stack, root)
            pod.wait_until_ready()
        print(run_command(f"{REPOSITORY}/tests/install/first_picture.sh"
                          f" live-ingest-z0-0.{PUBLIC_DOMAIN} live-edge-z0-0.{PUBLIC_DOMAIN}"))
        print(run_command("tracksplit status"))
        for pod in pods:
            pod.process.send_signal(signal.SIGINT)
        for pod in pods:
            pod.process.wait(60)


if __name__ == "__main__":
    check_chart(sys.argv[1])
