"""The manifests in deploy/kubernetes, against the schemas. No live cluster takes part."""

import subprocess
import sys
from pathlib import Path

import pytest
import yaml

pytestmark = pytest.mark.integration

FOLDER = Path(__file__).parents[2] / "deploy/kubernetes"
OPERATOR = "dask-kubernetes==2026.3.0"
DEFINITIONS = "dask_kubernetes/operator/deployment/helm/dask-kubernetes-operator/crds"
KUBERNETES_VERSION = "1.33"


def validate(resource):
    """Strictly, so that a misspelt field is an error."""
    import kubernetes_validate

    kubernetes_validate.validate(resource, KUBERNETES_VERSION, strict=True)


def test_the_manifests_fit_the_schemas_of_kubernetes_and_of_the_operator(tmp_path):
    import jsonschema

    cluster, policy = yaml.safe_load_all((FOLDER / "cluster.yaml").read_text())
    validate(policy)
    validate(yaml.safe_load((FOLDER / "nightly.yaml").read_text()))
    for resource in yaml.safe_load_all((FOLDER / "server.yaml").read_text()):
        validate(resource)

    # Only its schema is wanted, and not the dozens of packages that it needs.
    install = [sys.executable, "-m", "pip", "install", "--no-deps", "--target", tmp_path, OPERATOR]
    subprocess.run(install, check=True)
    definition = tmp_path / DEFINITIONS / "daskcluster.yaml"
    [version] = yaml.safe_load(definition.read_text())["spec"]["versions"]
    jsonschema.validate(cluster, version["schema"]["openAPIV3Schema"])

    # The operator's schema lets unknown fields pass, so we also check what it would make of them.
    parts = cluster["spec"]
    header = {"apiVersion": "v1", "metadata": {"name": "part"}}
    validate(header | {"kind": "Pod", "spec": parts["worker"]["spec"]})
    validate(header | {"kind": "Pod", "spec": parts["scheduler"]["spec"]})
    validate(header | {"kind": "Service", "spec": parts["scheduler"]["service"]})
