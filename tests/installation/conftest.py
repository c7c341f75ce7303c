import tempfile
from pathlib import Path

import pytest

from installation.user import User


@pytest.fixture(scope="module")
def user():
    """An unprivileged user with an empty home directory outside the checkout."""
    with tempfile.TemporaryDirectory(prefix="heddle user ") as home:
        yield User(Path(home))
