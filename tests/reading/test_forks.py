"""A service opens a reader and then forks. Each scene runs in a process of its own, which is what forks."""

import signal
import subprocess
import sys
import textwrap

import pytest

from tests.published_runs import publish, random_nodes

PRELUDE = """
import os, sys, time, traceback
import graphquilt
from graphquilt import pin
from graphquilt.home import Home

home = sys.argv[1]

def holds():
    return Home(home).catalog().scan("holds/")

def fork(work):
    if pid := os.fork():
        return pid
    work()
    sys.exit(0)

def join(pid):
    assert os.waitpid(pid, 0)[1] == 0

class Signal:
    def __init__(self):
        self.ends = os.pipe()
    def send(self):
        os.write(self.ends[1], b"x")
    def wait(self):
        os.read(self.ends[0], 1)
"""


def play(home, scene):
    command = [sys.executable, "-W", "ignore", "-c", PRELUDE + textwrap.dedent(scene), str(home)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    said = [line for line in done.stderr.splitlines() if not line.startswith("compiling for this machine")]
    assert (done.returncode, said) == (0, [])


@pytest.fixture
def home(tmp_path):
    publish(tmp_path, random_nodes(shopper=range(10)))
    return tmp_path


def test_a_child_that_outlives_its_parents_reader_shares_the_catalog_with_everyone(home):
    play(
        home,
        """
        import subprocess
        run = graphquilt.open(home)
        opened, closed = Signal(), Signal()

        def work():
            catalog = Home(home).catalog()
            opened.send()
            closed.wait()
            catalog.commit(expect={}, put={"child": b"1"})
            other = "from graphquilt.home import Home; import sys; c = Home(sys.argv[1]).catalog();"
            other += "assert c.get('child'); c.commit(expect={}, put={'other': b'1'}); c.close()"
            subprocess.run([sys.executable, "-c", other, home], check=True)
            assert catalog.get("other")

        child = fork(work)
        opened.wait()
        run.close()
        closed.send()
        join(child)
        """,
    )


def test_a_child_that_ends_leaves_its_parents_hold_alone(home):
    play(
        home,
        """
        run = graphquilt.open(home)
        before = holds()
        join(fork(lambda: run.vectors("shopper", [1])))
        join(fork(run.close))
        assert before and holds() == before
        run.close()
        assert not holds()
        """,
    )


def test_an_inherited_reader_keeps_its_run_after_the_parent_has_closed_its_own(home):
    play(
        home,
        """
        pin._CHECK_SECONDS = 0.01
        run = graphquilt.open(home)
        parents = holds().keys()
        closed = Signal()

        def work():
            closed.wait()
            for _ in range(6000):
                if holds().keys() - parents:
                    return
                assert holds(), "there was a moment without a hold"
                time.sleep(0.01)
            raise AssertionError("the child took no hold")

        child = fork(work)
        run.close()
        closed.send()
        join(child)
        """,
    )


def test_a_child_reads_though_another_thread_was_opening_a_run_as_it_was_forked(home):
    play(
        home,
        """
        import signal, threading
        opening, forked = Signal(), Signal()
        existing_catalog = Home.existing_catalog

        def slowly(self):
            Home.existing_catalog = existing_catalog
            opening.send()
            forked.wait()
            return existing_catalog(self)

        Home.existing_catalog = slowly
        threading.Thread(target=lambda: graphquilt.open(home).close()).start()
        opening.wait()
        child = fork(lambda: (signal.alarm(60), graphquilt.open(home).close()))
        forked.send()
        join(child)
        """,
    )


def test_a_child_of_a_process_that_has_read_a_bucket_reads_holds_and_exports(s3_url):
    publish(s3_url, random_nodes(shopper=range(10)))
    play(
        s3_url,
        """
        import signal
        from graphquilt.storage.bucket import Bucket
        run = graphquilt.open(home)
        expected = run.vectors("shopper", [3]).tolist()
        run.preload("shopper")

        def work():
            signal.alarm(60)
            assert run.vectors("shopper", [3]).tolist() == expected
            assert run.similar("shopper", 3)
            with graphquilt.open(home) as own:
                assert len(holds()) >= 2
                assert own.export(f"{home}/export-{os.getpid()}") == 10
            assert Bucket(home).get(f"export-{os.getpid()}/_SUCCESS") is not None
            assert Bucket(home).get("absent") is None

        join(fork(lambda: (work(), join(fork(work)))))
        assert run.vectors("shopper", [3]).tolist() == expected
        """,
    )


def test_a_child_reads_a_bucket_after_only_the_users_own_code_has_used_the_library(s3_url, tmp_path):
    publish(s3_url, random_nodes(shopper=range(10)))
    play(
        s3_url,
        f"""
        import signal
        from obstore.store import LocalStore
        LocalStore("{tmp_path}").put("theirs", b"1")
        join(fork(lambda: (signal.alarm(60), graphquilt.open(home).close())))
        """,
    )


def test_a_child_reads_a_bucket_though_it_is_the_first_to_import_graphquilt(s3_url, tmp_path):
    publish(s3_url, random_nodes(shopper=range(10)))
    scene = f"""
        import os, signal, sys
        from obstore.store import LocalStore
        LocalStore("{tmp_path}").put("theirs", b"1")
        if not os.fork():
            import graphquilt
            signal.alarm(60)
            graphquilt.open("{s3_url}").close()
            os._exit(0)
        print(os.waitstatus_to_exitcode(os.wait()[1]), flush=True)
        os._exit(0)
        """
    command = [sys.executable, "-W", "ignore", "-c", textwrap.dedent(scene)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    if done.returncode == -signal.SIGSEGV or done.stdout == f"{-signal.SIGALRM}\n":
        raise ChildProcessError("the child hung, or crashed its parent")
    assert done.stdout == "0\n"
