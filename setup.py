"""Has CMake build all that the wheel holds, so that there is one description of how to compile the engine."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

SOURCE = Path(__file__).parent.resolve()
BUILD = Path("build-python")


class BuildWithCMake(build_ext):
    def build_extension(self, extension: Extension) -> None:
        build = Path(self.build_temp).resolve()
        switches = [f"-DWHARF_{name}=OFF" for name in ("BUILD_TESTS", "INSTALL")]
        switches += ["-DWHARF_BUILD_PYTHON=ON", f"-DPython3_EXECUTABLE={sys.executable}"]
        subprocess.check_call(["cmake", "-S", SOURCE, "-B", build, "-DCMAKE_BUILD_TYPE=Release", *switches])
        jobs = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL", str(len(os.sched_getaffinity(0))))
        targets = ["wharf_python", "wharf_sqlite", "wharf-command"]
        subprocess.check_call(["cmake", "--build", build, "--target", *targets, "--parallel", jobs])

        target = Path(self.get_ext_fullpath(extension.name))
        target.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(build / "python" / "wharf" / target.name, target)
        # In a folder of its own, or it would pass for a module named wharf.wharf.
        shutil.copytree(build / "sqlite", target.parent / "sqlite-extension", dirs_exist_ok=True)
        BUILD.mkdir(exist_ok=True)
        shutil.copy(build / "bin" / "wharf", BUILD)


setup(
    version=re.findall(r"project\(wharf VERSION (\S+)", (SOURCE / "CMakeLists.txt").read_text())[0],
    ext_modules=[Extension("wharf._wharf", sources=[])],
    cmdclass={"build_ext": BuildWithCMake},
    data_files=[("bin", [str(BUILD / "wharf")])],
    options={"build": {"build_base": str(BUILD)}},
)
