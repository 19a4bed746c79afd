// Package kubernetes tests the manifests and the image. It holds no code.
//
// The API server, the scheduler and the controllers are the real programs. The tests stand in for the
// kubelets and for the cluster's DNS, and run each container from the image's own files. All of it
// happens in network, mount and process namespaces of the test's own, for which it needs root.
package kubernetes

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"peerstat/internal/testtool"
)

const (
	// gateway is where pods find the API server and DNS.
	gateway = "10.88.0.1"
	// distVariable names the folder of what deploy/build made, and is set only inside the namespaces.
	distVariable = "PEERSTAT_TEST_DIST"
	// patience allows for a control plane that starts on two busy cores.
	patience = 3 * time.Minute
)

func TestMain(m *testing.M) {
	if os.Getenv(distVariable) != "" || os.Geteuid() != 0 {
		os.Exit(m.Run())
	}
	if err := runInNamespaces(); err != nil {
		log.Fatal(err)
	}
}

// runInNamespaces builds the image, which may need the network, and starts the tests again without one.
func runInNamespaces() error {
	dist, err := os.MkdirTemp("", "dist")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dist)
	build := exec.Command("bash", "-c", `ARCHS=$(go env GOARCH) DIST=$0 ../build 0.2.0`, dist)
	if out, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("deploy/build: %w\n%s", err, out)
	}
	tests := exec.Command("unshare", append([]string{"--net", "--mount", "--pid", "--kill-child", "--mount-proc"}, os.Args...)...)
	tests.Env, tests.Stdout, tests.Stderr = []string{distVariable + "=" + dist}, os.Stdout, os.Stderr
	for _, name := range []string{"PATH", "TMPDIR", "PEERSTAT_REQUIRE_TOOLS"} { // no kubeconfig, and no proxy
		tests.Env = append(tests.Env, name+"="+os.Getenv(name))
	}
	tests.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return tests.Run()
}

// try runs a program to its end, and returns its standard output.
func try(stdin []byte, command ...string) (string, error) {
	var stderr bytes.Buffer
	cmd := exec.Command(command[0], command[1:]...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(stdin), &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", cmd, err, &stderr)
	}
	return string(out), err
}

func run(t *testing.T, command ...string) string {
	t.Helper()
	out, err := try(nil, command...)
	testtool.Must(t, err)
	return out
}

func write(t *testing.T, path, text string) string {
	t.Helper()
	testtool.Must(t, os.MkdirAll(filepath.Dir(path), 0o755))
	testtool.Must(t, os.WriteFile(path, []byte(text), 0o644))
	return path
}

// cluster is a control plane with no nodes yet.
type cluster struct {
	t *testing.T
	// dir is in memory, and goes with the mount namespace.
	dir string
}

func startCluster(t *testing.T) *cluster {
	if os.Geteuid() != 0 {
		t.Skip("needs root, to give each pod a network and a file system")
	}
	for _, program := range []string{"etcd", "kube-apiserver", "kube-controller-manager", "kube-scheduler", "kubectl", "skopeo", "umoci", "ip", "openssl"} {
		testtool.Need(t, program)
	}
	c := &cluster{t: t, dir: t.TempDir()}
	for _, dir := range []string{c.dir, "/run"} { // ip keeps its namespaces' names in /run
		testtool.Must(t, syscall.Mount("tmpfs", dir, "tmpfs", 0, ""))
		t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	}
	t.Setenv("HOME", c.dir)
	run(t, "sh", "-ec", "ip link set lo up; ip link add name pods type bridge; ip link set pods address 02:00:00:00:00:01 up; ip address add "+gateway+"/16 dev pods")
	t.Cleanup(func() { run(t, "ip", "link", "delete", "pods") })

	key, err := rsa.GenerateKey(rand.Reader, 2048)
	testtool.Must(t, err)
	signer := write(t, c.dir+"/signer", string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})))
	token, certificate := rand.Text(), c.dir+"/apiserver.crt"
	config := write(t, c.dir+"/.kube/config", fmt.Sprintf(`{"current-context":"c","contexts":[{"name":"c","context":{"cluster":"c","user":"u","namespace":"peerstat"}}],
		"clusters":[{"name":"c","cluster":{"server":"https://%s:6443","certificate-authority":%q}}],"users":[{"name":"u","user":{"token":%q}}]}`, gateway, certificate, token))

	testtool.Start(t, exec.Command("etcd", "--data-dir", c.dir+"/etcd", "--log-level", "error"))
	testtool.Start(t, exec.Command("kube-apiserver", "--etcd-servers", "http://127.0.0.1:2379", "--cert-dir", c.dir, "--advertise-address", gateway,
		"--authorization-mode", "RBAC", "--token-auth-file", write(t, c.dir+"/tokens", token+",admin,admin,system:masters\n"),
		"--service-account-issuer", "https://kubernetes.default.svc", "--service-account-key-file", signer, "--service-account-signing-key-file", signer,
		"--service-cluster-ip-range", "10.96.0.0/24"))
	testtool.Within(t, patience, func() (bool, string) {
		time.Sleep(200 * time.Millisecond)
		_, err := try(nil, "kubectl", "get", "--raw", "/readyz")
		return err == nil, fmt.Sprint(err)
	})
	common := []string{"--kubeconfig", config, "--leader-elect=false", "--secure-port", "0"}
	testtool.Start(t, exec.Command("kube-scheduler", common...))
	testtool.Start(t, exec.Command("kube-controller-manager", append(common, "--root-ca-file", certificate,
		"--controllers", "daemonset,endpointslice,root-ca-cert-publisher,podgc")...))
	return c
}

func (c *cluster) kubectl(args ...string) string {
	c.t.Helper()
	return run(c.t, append([]string{"kubectl"}, args...)...)
}

// get reads the object at a path of the API.
func get[T any](c *cluster, path string) (object T) {
	c.t.Helper()
	testtool.Must(c.t, json.Unmarshal([]byte(c.kubectl("get", "--raw", path)), &object))
	return object
}

// addNode registers a node, in a zone unless that is empty, and with taints that are given as JSON.
func (c *cluster) addNode(name, zone string, taints ...string) {
	c.t.Helper()
	labels := `"kubernetes.io/os":"linux"`
	if zone != "" {
		labels += fmt.Sprintf(`,"topology.kubernetes.io/zone":%q`, zone)
	}
	_, err := try(fmt.Appendf(nil, `{"apiVersion":"v1","kind":"Node","metadata":{"name":%q,"labels":{%s}},
		"spec":{"taints":[%s]},"status":{"capacity":{"cpu":"1","memory":"1Gi","pods":"10"}}}`, name, labels, strings.Join(taints, ",")), "kubectl", "create", "-f", "-")
	testtool.Must(c.t, err)
	c.kubectl("taint", "node", name, "node.kubernetes.io/not-ready-")
}

// install copies the manifests, and makes the secrets as the docs say. It returns the folder.
func (c *cluster) install(program, epoch string) string {
	c.t.Helper()
	dir := c.dir + "/manifests"
	files, err := filepath.Glob("*.yaml")
	testtool.Must(c.t, err)
	for _, file := range files {
		text, err := os.ReadFile(file)
		testtool.Must(c.t, err)
		write(c.t, filepath.Join(dir, file), strings.Replace(string(text), "PEERSTAT_EPOCH=10s", "PEERSTAT_EPOCH="+epoch, 1))
	}
	testtool.Must(c.t, os.Mkdir(dir+"/secrets", 0o700))
	page, err := os.ReadFile("../../docs/kubernetes.md")
	testtool.Must(c.t, err)
	_, commands, _ := strings.Cut(string(page), "cd deploy/kubernetes\n")
	commands, _, _ = strings.Cut(commands, "kubectl apply")
	run(c.t, "env", "--chdir", dir, "PATH="+filepath.Dir(program)+":"+os.Getenv("PATH"), "sh", "-ec", commands)
	c.apply(dir)
	return dir
}

// apply fails on an unknown field, and on a warning such as that of the restricted Pod Security Standard.
func (c *cluster) apply(dir string) {
	c.t.Helper()
	c.kubectl("apply", "-k", dir, "--validate=strict", "--warnings-as-errors")
}
