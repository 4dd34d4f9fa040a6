import os
import shutil
from collections.abc import Iterator

import pytest

from cluster import Cluster
from storage import Storage
from tenants import NativeTable, Tenant

# Each client is also given an explicit endpoint, region and credentials, so none has a reason to look further.
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


@pytest.fixture(scope="session")
def cluster(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Three nodes that all tests share, unless one passes JVM options as an indirect parameter."""
    started = Cluster(tmp_path_factory.mktemp("cluster"), getattr(request, "param", None))
    try:
        started.up()
        yield started
    finally:
        started.down()
    # After a failure the nodes' logs are worth their space.
    if not request.session.testsfailed:
        shutil.rmtree(started.directory)


@pytest.fixture
def tenant(cluster: Cluster) -> Tenant:
    return Tenant(cluster)


@pytest.fixture
def table(tenant: Tenant) -> NativeTable:
    return tenant.create_table()


@pytest.fixture
def storage(table: NativeTable) -> Storage:
    return table.storage
