"""Tests how run.py judges a verdict."""
import unittest

from run import SUITE_DIRECTORY, judge_verdict, read_properties

STRICT = dict(pattern="gives EIO")
INTERMITTENT = dict(STRICT, may_pass=True)


def list_acceptances(outcome, description):
    return [judge_verdict(outcome, description, marker)[0] for marker in (None, STRICT, INTERMITTENT)]


class VerdictTest(unittest.TestCase):
    def test_a_pass_contradicts_only_a_strict_marker(self):
        self.assertEqual(list_acceptances("holds", ""), [True, False, True])

    def test_a_marker_accepts_only_its_own_failure(self):
        self.assertEqual(list_acceptances("violated", "read gives EIO"), [False, True, True])
        self.assertEqual(list_acceptances("violated", "read gives ESTALE"), [False, False, False])

    def test_no_marker_accepts_a_broken_setup(self):
        for outcome in ("error", "missed"):
            self.assertEqual(list_acceptances(outcome, "read gives EIO"), [False, False, False])

    def test_every_marker_has_a_test(self):
        names = set()
        for script in SUITE_DIRECTORY.glob("*/*-*.py"):
            variants = read_properties(script).get("variant", "").split(",")
            names |= {script.stem, *(f"{script.stem}.{variant}" for variant in variants)}
        self.assertEqual({path.name for path in SUITE_DIRECTORY.glob("expected_failures/*")} - names, set())


if __name__ == "__main__":
    unittest.main()
