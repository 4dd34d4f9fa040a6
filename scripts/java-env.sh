# shellcheck shell=bash
# Sourced by the launcher and the test scripts.

# Exports JAVA_HOME for a JDK 25, or says how to get one and fails.
find_jdk() {
  local on_path home
  on_path=$(command -v javac || true)
  [[ -n $on_path ]] && on_path=$(dirname "$(dirname "$(readlink -f "$on_path")")")
  for home in "${JAVA_HOME:-}" "$on_path" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if [[ -x $home/bin/javac ]] && grep -qs '^JAVA_VERSION="25[."]' "$home/release"; then
      export JAVA_HOME=$home
      return
    fi
  done
  echo "tallyhouse: no JDK 25 was found. Install one (Debian 13 or Ubuntu: apt install openjdk-25-jdk-headless;" \
    "macOS: brew install openjdk@25; others: https://adoptium.net), or point JAVA_HOME at it." >&2
  return 1
}

find_maven() {
  command -v mvn >/dev/null && return
  echo "tallyhouse: building needs Maven 3.8 or later (apt install maven, or brew install maven)." >&2
  return 1
}
