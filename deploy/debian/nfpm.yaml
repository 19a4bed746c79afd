# Read by deploy/build, which sets the variables.
name: peerstat
version: ${VERSION}
version_schema: none
arch: ${GOARCH}
section: net
priority: optional
maintainer: ${MAINTAINER}
description: |
  fleet-wide quantiles and totals from any node, with no collector
  Agents gossip over UDP, and each of them can state the fleet's p50, p99 and
  totals with a bound on the error, while nodes crash and regions are cut off.
depends: [adduser, init-system-helpers (>= 1.54~)]
umask: 0o022
contents:
  - {src: "${STAGE}/peerstat", dst: /usr/bin/peerstat, expand: true}
  - {src: "${STAGE}/peerstat-demo", dst: /usr/libexec/peerstat/peerstat-demo, expand: true}
  - {src: "${STAGE}/doc", dst: /usr/share/doc/peerstat, type: tree, expand: true}
  - {src: deploy/debian/peerstat.service, dst: /usr/lib/systemd/system/peerstat.service}
  - {src: deploy/debian/default, dst: /etc/default/peerstat, type: config}
  - {src: "${STAGE}/peerstat.1.gz", dst: /usr/share/man/man1/peerstat.1.gz, expand: true}
  - {src: deploy/debian/lintian-overrides, dst: /usr/share/lintian/overrides/peerstat}
scripts:
  postinstall: deploy/debian/postinst
  preremove: deploy/debian/prerm
  postremove: deploy/debian/postrm
