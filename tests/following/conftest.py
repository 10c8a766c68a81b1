import pytest

from tests.following.shop import Shop


@pytest.fixture
def shop(tmp_path) -> Shop:
    shop = Shop(tmp_path)
    shop.night()
    return shop
