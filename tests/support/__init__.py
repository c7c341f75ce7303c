"""Code shared by the end-to-end tests."""

import pytest

pytest.register_assert_rewrite("support.executors")
