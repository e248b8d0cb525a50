"""A QEMU guest with Debian's kernel, for tests that send commands to devices.

The guest sees the host's files under a temporary overlay. It has no host device, and its network
reaches at most one other guest.
"""

import fcntl
import shlex
import shutil
import subprocess
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from harness.commands import BINARY, COMMAND_TIMEOUT_SECONDS, REPOSITORY_ROOT, run_program
from harness.waiting import wait_until

# The default kernel of Debian 12 cannot inject errors into a single SCSI device.
KERNEL_METAPACKAGE = "linux-image-6.12-amd64"
PACKAGE_DIRECTORY = (REPOSITORY_ROOT / "build/guest").resolve()
BUSYBOX = PACKAGE_DIRECTORY / "bin/busybox"
MAX_BOOT_COUNT = 3
GUEST_MARKER = "spindown_test_guest=1"
BOOT_MODULES = ("virtio_pci", "9pnet_virtio", "9p", "overlay")

INIT_SCRIPT = """#!/busybox sh
/busybox mkdir -p /bin /host /changes /guest
/busybox --install -s /bin
for module in /modules/*; do insmod "$module"; done
mount -t 9p -o ro,trans=virtio,cache=loose,msize=512000 host /host
mount -t tmpfs tmpfs /changes
mkdir /changes/files /changes/work
mount -t overlay -o lowerdir=/host,upperdir=/changes/files,workdir=/changes/work overlay /guest
mkdir -p /guest/usr/lib/modules
mount -o bind /guest{packages}/lib/modules /guest/usr/lib/modules
for pair in proc:proc sysfs:sys debugfs:sys/kernel/debug devtmpfs:dev tmpfs:run; do
  mount -t "${{pair%:*}}" none "/guest/${{pair#*:}}"
done
ip link set lo up
export PATH=/usr/sbin:/usr/bin TMPDIR=/run SPINDOWN_BINARY={binary}
exec /busybox switch_root /guest /bin/sh -c {command}
"""


def is_guest() -> bool:
    return GUEST_MARKER in Path("/proc/cmdline").read_text().split()


def unpack_packages(work_directory: Path) -> None:
    """Fill PACKAGE_DIRECTORY. Installing the kernel would change how the host boots."""
    dependencies = run_program("apt-cache", "depends", KERNEL_METAPACKAGE).stdout.split()
    kernel_package = dependencies[dependencies.index("Depends:") + 1]
    download = ["apt-get", "download", kernel_package, "busybox-static"]
    subprocess.run(download, cwd=work_directory, check=True)
    root = work_directory / "packages"
    for package in work_directory.glob("*.deb"):
        run_program("dpkg", "--extract", package, root)
    if not (root / "lib").exists():
        (root / "lib").symlink_to("usr/lib")
    (modules,) = root.glob("lib/modules/*")
    run_program("/sbin/depmod", "--basedir", root, modules.name)
    shutil.move(root, PACKAGE_DIRECTORY)


def build_initramfs(work_directory: Path, command: str) -> Path:
    root = work_directory / "initramfs"
    (root / "modules").mkdir(parents=True)
    shutil.copy(BUSYBOX, root)
    (modules,) = PACKAGE_DIRECTORY.glob("lib/modules/*")
    query = [f"--dirname={PACKAGE_DIRECTORY}", f"--set-version={modules.name}", "--show-depends"]
    words = run_program("/sbin/modprobe", *query, "--all", *BOOT_MODULES).stdout.split()
    for index, path in enumerate(dict.fromkeys(word for word in words if ".ko" in word)):
        shutil.copy(path, root / f"modules/{index:02}-{Path(path).name}")
    values = {"packages": PACKAGE_DIRECTORY, "binary": BINARY, "command": command}
    init = root / "init"
    init.write_text(INIT_SCRIPT.format_map({k: shlex.quote(str(v)) for k, v in values.items()}))
    init.chmod(0o755)
    archive = "find . | cpio --create --format=newc --quiet >../initramfs.cpio"
    subprocess.run(archive, shell=True, cwd=root, check=True)
    return work_directory / "initramfs.cpio"


def build_qemu_command(work_directory: Path, command: str, link: str | None) -> list[str]:
    """link has the options of a Unix socket, which connects the guest's eth0 to one other guest."""
    PACKAGE_DIRECTORY.parent.mkdir(exist_ok=True)
    with PACKAGE_DIRECTORY.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not PACKAGE_DIRECTORY.exists():
            unpack_packages(work_directory)
    command = f"{command}; echo guest_exit_code=$?; {shlex.quote(str(BUSYBOX))} poweroff -f"
    (kernel,) = PACKAGE_DIRECTORY.glob("boot/vmlinuz-*")
    network = ["-nic", "none"]
    if link:
        network += ["-netdev", f"stream,id=link,addr.type=unix,{link}"]
        network += ["-device", "virtio-net-pci,netdev=link,romfile="]
    return [
        # The kernel has crashed with corrupt flags directly after an emulated cmpxchg16b.
        *"qemu-system-x86_64 -accel tcg -cpu max,-cx16 -smp 4 -m 3G -nodefaults -no-reboot".split(),
        *(*network, "-display", "none", "-serial", "stdio"),
        *("-kernel", str(kernel), "-initrd", str(build_initramfs(work_directory, command))),
        *("-append", f"console=ttyS0 loglevel=1 panic=-1 mitigations=off {GUEST_MARKER}"),
        *("-virtfs", "local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap"),
    ]


@contextmanager
def run_peer_guest(command: str, work_directory: Path) -> Iterator[str]:
    """Run command in a second guest, and yield the link for run_tests_in_guest."""
    work_directory.mkdir()
    socket_path = work_directory / "link"
    arguments = build_qemu_command(work_directory, command, f"server=on,addr.path={socket_path}")
    # One processor cannot trap on a stale int3.
    with subprocess.Popen([*arguments, "-smp", "1"], stdin=subprocess.DEVNULL) as guest:
        try:
            wait_until(socket_path.exists, "the second guest listens")
            yield f"server=off,addr.path={socket_path}"
        finally:
            guest.kill()


def run_tests_in_guest(
    test_path: Path,
    work_directory: Path,
    link: str | None = None,
    selection: str = "",
    devices: Sequence[str] = (),
    package: Path | None = None,
    timeout_seconds: float = COMMAND_TIMEOUT_SECONDS,
) -> None:
    """Assert that pytest passes on test_path inside a guest. selection is its option -k.

    devices has further options of QEMU. The tests use the program of package, which the guest
    installs first.
    """
    options = ["--color=no", "-x", "-k", selection, f"--timeout={timeout_seconds}"]
    pytest = shlex.join([sys.executable, "-m", "pytest", *options, str(test_path)])
    if package:
        installation = shlex.join(["dpkg", "--install", "--no-triggers", str(package)])
        pytest = f"{installation} && SPINDOWN_BINARY=/usr/bin/spindown {pytest}"
    arguments = [*build_qemu_command(work_directory, pytest, link), *devices]
    for _ in range(MAX_BOOT_COUNT):
        console = run_program(*arguments, timeout_seconds=timeout_seconds).stdout
        print(console)
        # With several emulated processors, a kernel that patches its code can trap on a stale int3.
        # Only a boot that ends this way before pytest starts is repeated.
        if "Oops: int3" not in console or "test session starts" in console:
            break
    assert "guest_exit_code=0" in console.split()
