"""Has CMake build the extension module, so that there is one description of how to compile the engine."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

SOURCE = Path(__file__).parent.resolve()


class BuildWithCMake(build_ext):
    def build_extension(self, extension):
        build = Path(self.build_temp).resolve()
        switches = [f"-DWHARF_{name}=OFF" for name in ("BUILD_TESTS", "BUILD_COMMAND", "INSTALL")]
        switches += ["-DWHARF_BUILD_PYTHON=ON", f"-DPython3_EXECUTABLE={sys.executable}"]
        subprocess.check_call(["cmake", "-S", SOURCE, "-B", build, "-DCMAKE_BUILD_TYPE=Release", *switches])
        jobs = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL", str(len(os.sched_getaffinity(0))))
        subprocess.check_call(["cmake", "--build", build, "--target", "wharf_python", "--parallel", jobs])

        target = Path(self.get_ext_fullpath(extension.name))
        target.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(build / "python" / "wharf" / target.name, target)


setup(
    version=re.findall(r"project\(wharf VERSION (\S+)", (SOURCE / "CMakeLists.txt").read_text())[0],
    ext_modules=[Extension("wharf._wharf", sources=[])],
    cmdclass={"build_ext": BuildWithCMake},
    options={"build": {"build_base": "build-python"}},
)
