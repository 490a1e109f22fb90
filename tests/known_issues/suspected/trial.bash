# shellcheck shell=bash
# Source this after lib.sh. `trial` runs the Python program on its standard input, and ends the script with its verdict.
# The program has right(), wrong(), cannot(), attempt(), CONTROL and HOW.
trial() {
  local said
  cat - /dev/fd/3 3<&0 >trial.py <<'PY'
import os, signal, subprocess, sys, time, wharf
CONTROL, HOW = os.environ.get("CONTROL") == "1", os.environ.get("HOW", "")
def end(status, words):
    print(words.replace(os.getcwd() + "/", ""), flush=True)
    os._exit(status)
def right(words): end(0, words)
def wrong(words): end(10, words)
def cannot(words): end(77, words)
def attempt(call, *arguments):
    """The call's result, or its error as text."""
    try: return call(*arguments)
    except wharf.Error as error: return f"{type(error).__name__}: {error}"
def program(code, *words, user=None, **more):
    """Starts Python with pipes. It ends with this process."""
    start = "import ctypes, os, sys, time, wharf\n" + (f"os.setgroups([]), os.setgid({user}), os.setuid({user}), ctypes.CDLL(None).prctl(4, 1)\n" if user else "")
    return subprocess.Popen([sys.executable, "-uc", start + "ctypes.CDLL(None).prctl(1, 9)\n" + code, *words],
                            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1, **more)
def ask(child, line=""):
    print(line, file=child.stdin, flush=True)
    return child.stdout.readline().strip()
PY
  said=$(timeout 85 python3 -W ignore trial.py)
  case $? in
    0) right "$said" ;;
    10) wrong "$said" ;;
    *) cannot "${said:-the trial failed}" ;;
  esac
}
