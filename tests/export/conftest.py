import pytest


@pytest.fixture(params=["folder", "s3"])
def place(request, tmp_path) -> str:
    return request.getfixturevalue("s3_url") if request.param == "s3" else str(tmp_path / "place")
