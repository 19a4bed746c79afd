package kubernetes

import (
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"

	"peerstat/api"
	"peerstat/client"
	"peerstat/internal/testtool"
)

var epoch = flag.Duration("epoch", time.Second, "the agents' epoch; the manifests have 10s")

// zones are those of the nodes, in turn. The last has none.
var zones = []string{"eu-1a", "eu-1b", "eu-1a", "eu-1b", "eu-1c", ""}

// fleet is the DaemonSet as its users see it.
type fleet struct {
	*kubelet
	manifests string
	epoch     time.Duration
}

func (f fleet) client(p *pod, token string) *client.Client {
	text, err := os.ReadFile(f.manifests + "/secrets/" + token)
	testtool.Must(f.t, err)
	c, err := client.New(client.Config{Address: p.ip + ":7480", Token: strings.TrimSpace(string(text))})
	testtool.Must(f.t, err)
	return c
}

func (f fleet) answer(p *pod, q client.Query) api.Answer {
	reader := f.client(p, "read-token")
	defer reader.Close()
	a, err := reader.Answer(f.t.Context(), q)
	testtool.Must(f.t, err)
	return a
}

// settle waits for the rollout, and then for every agent to expect and count exactly the nodes.
func (f fleet) settle(what string, nodes int) {
	f.t.Helper()
	began := time.Now()
	f.until(func() (bool, string) {
		set := get[apps.DaemonSet](f.cluster, "/apis/apps/v1/namespaces/peerstat/daemonsets/peerstat")
		s, n := set.Status, int32(nodes)
		return s.ObservedGeneration == set.Generation && s.UpdatedNumberScheduled == n && s.NumberAvailable == n && len(f.pods) == nodes,
			fmt.Sprintf("after %s the DaemonSet stays at %+v", what, s)
	})
	rolledOut := time.Now()
	f.until(func() (bool, string) {
		for _, p := range f.pods {
			if a := f.answer(p, client.Query{}); a.Status != api.Converged || a.Counted != nodes || a.Expected != nodes || a.Epoch < int64(rolledOut.UnixNano())/int64(f.epoch) {
				return false, fmt.Sprintf("after %s, %s answers %+v", what, p.Spec.NodeName, a)
			}
		}
		return true, ""
	})
	f.t.Logf("%s: rolled out in %.0f s, and %d of %[3]d on every node %.0f s later", what, rolledOut.Sub(began).Seconds(), nodes, time.Since(rolledOut).Seconds())
	f.checkTotal()
}

// checkTotal writes to every agent with the feeders' token, and requires each to give every epoch's exact sum.
func (f fleet) checkTotal() {
	f.t.Helper()
	sums := map[int64]int64{}
	for i, p := range f.pods {
		feeder := f.client(p, "write-token")
		receipt, err := feeder.Record(f.t.Context(), api.Readings{Counters: map[string]uint64{"hits": 1 << i}})
		if feeder.Close(); err != nil || !receipt.Counted {
			f.t.Fatalf("writing to %s: %+v, %v", p.Spec.NodeName, receipt, err)
		}
		sums[receipt.Epoch] += 1 << i
	}
	for e, sum := range sums {
		for _, p := range f.pods {
			f.until(func() (bool, string) {
				a := f.answer(p, client.Query{Epoch: &e})
				return a.Status == api.Converged && a.Counters["hits"].Sum.String() == fmt.Sprint(sum), fmt.Sprintf("want %d hits, and %s answers %+v", sum, p.Spec.NodeName, a)
			})
		}
	}
}

// underLoad keeps writing to every pod during a change, and requires each epoch to end with exactly the writes that were confirmed.
func (f fleet) underLoad(change func()) {
	f.t.Helper()
	confirmed := map[int64]int64{}
	f.meanwhile = func() {
		for _, p := range f.pods {
			feeder := f.client(p, "write-token")
			receipt, err := feeder.Record(f.t.Context(), api.Readings{Counters: map[string]uint64{"load": 1}})
			if feeder.Close(); err == nil && receipt.Counted {
				confirmed[receipt.Epoch]++
			}
		}
	}
	change()
	f.meanwhile = nil
	for e, sum := range confirmed {
		var a api.Answer
		f.until(func() (bool, string) {
			a = f.answer(f.pods[0], client.Query{Epoch: &e})
			return a.Final, fmt.Sprintf("epoch %d is not final", e)
		})
		if a.Counters["load"].Sum.String() != fmt.Sprint(sum) {
			f.t.Errorf("%d writes were confirmed, and the answer is %+v", sum, a)
		}
	}
}

// awaitSave waits until the agent next writes to its state volume.
func (f fleet) awaitSave(p *pod) {
	began := time.Now()
	f.until(func() (bool, string) {
		info, err := os.Stat(p.dir + "/volumes/state/state")
		return err == nil && info.ModTime().After(began), fmt.Sprintf("%s saves no state: %v", p.Name, err)
	})
}

// exec is "kubectl exec".
func (f fleet) exec(p *pod, args ...string) string {
	f.t.Helper()
	out, err := f.command(p.agent, args...).CombinedOutput()
	if err != nil {
		f.t.Fatalf("%s: %v: %s", args, err, out)
	}
	return string(out)
}

// removeNodes does what an autoscaler does: it taints each node, evicts its pods, and deletes it.
func (f fleet) removeNodes(names ...string) {
	for _, name := range names {
		f.kubectl("taint", "node", name, "ToBeDeletedByClusterAutoscaler=1:NoSchedule")
		f.kubectl("delete", "pod", "--field-selector", "spec.nodeName="+name, "--wait=false")
	}
	f.until(func() (bool, string) {
		return !slices.ContainsFunc(f.pods, func(p *pod) bool { return slices.Contains(names, p.Spec.NodeName) }), "an evicted pod is back"
	})
	for _, name := range names {
		f.awaitObstacle(name, "being removed")
	}
	for _, p := range f.starting { // Their machines are switched off before the nodes are deleted.
		p.process.Signal(f.t, syscall.SIGSTOP)
	}
	f.kubectl(append([]string{"delete", "node"}, names...)...)
}

func (f fleet) deleteAllPods() {
	f.kubectl("delete", "pod", "--all", "--wait=false")
	f.doomed = slices.Clone(f.pods)
	f.until(func() (bool, string) {
		return !slices.ContainsFunc(f.pods, func(p *pod) bool { return slices.Contains(f.doomed, p) }), "a deleted pod still runs"
	})
}

// applyAndStall requires a rollout to get no further than its first pod in ten epochs.
func (f fleet) applyAndStall() {
	before, waiting := slices.Clone(f.pods), time.Now()
	f.apply(f.manifests)
	f.until(func() (bool, string) {
		switch fresh := slices.DeleteFunc(slices.Clone(f.pods), func(p *pod) bool { return slices.Contains(before, p) }); {
		case len(fresh) > 1:
			f.t.Fatal("the rollout goes on")
		case len(fresh) == 0:
			waiting = time.Now()
		}
		return time.Since(waiting) > 10*f.epoch, "the rollout has not begun"
	})
}

func TestTheLifeOfADaemonSet(t *testing.T) {
	c := startCluster(t)
	f := fleet{kubelet: &kubelet{cluster: c, image: unpackImage(c), dns: resolver{cacheFor: 3 * *epoch}}, epoch: *epoch}
	f.dns.serve(c)
	for i, zone := range zones {
		c.addNode(fmt.Sprint("node", i), zone)
	}
	c.kubectl("taint", "node", "node1", "nvidia.com/gpu=present:NoSchedule")
	c.kubectl("taint", "node", "node2", "dedicated=database:NoExecute")
	f.manifests = c.install(f.image.root+"/usr/bin/peerstat", epoch.String())
	f.settle("a cold start", len(zones))
	checkAgents(t, f)
	checkAccess(t, f)
	checkTLS(t, f)
	checkOTLP(t, f)

	run(t, "sh", "-c", `"$0" keygen >> "$1"`, f.image.root+"/usr/bin/peerstat", f.manifests+"/secrets/key")
	before := slices.Clone(f.pods)
	f.underLoad(func() {
		c.apply(f.manifests)
		f.settle("a rolling update to a second key", len(zones))
	})
	if slices.ContainsFunc(f.pods, func(p *pod) bool { return slices.Contains(before, p) }) {
		t.Error("a pod still has the old Secret")
	}

	f.deleteAllPods()
	f.settle("deleting every pod, while DNS has their addresses", len(zones))

	f.epoch *= 2
	run(t, "sed", "-i", "s/PEERSTAT_EPOCH=.*/PEERSTAT_EPOCH="+f.epoch.String()+"/", f.manifests+"/kustomization.yaml")
	f.applyAndStall()
	f.deleteAllPods()
	f.settle("a change to another epoch", len(zones))

	f.underLoad(func() {
		f.removeNodes("node3", "node4", "node5")
		f.settle("a scale-in by half, and of two whole zones", 3)
		c.kubectl("label", "node", "node1", "node2", "peerstat/retired=true")
		f.settle("a scale-in to one node, by hand", 1)
	})
	f.awaitSave(f.pods[0]) // an older disk still expects the others, and a node that hears none of them gives no answer
	f.pods[0].process.Kill()
	f.startAgent(f.pods[0])
	f.settle("a crash of that node's agent", 1)

	const uninitialized = "node.cloudprovider.kubernetes.io/uninitialized"
	c.addNode("node6", "", `{"key":"`+uninitialized+`","effect":"NoSchedule"}`)
	f.awaitObstacle("node6", "not given it a zone")
	c.kubectl("label", "node", "node6", "topology.kubernetes.io/zone=eu-1b")
	c.kubectl("taint", "node", "node6", uninitialized+"-")
	f.settle("a scale-out", 2)
	if out := f.exec(f.pods[1], "peerstat", "status"); !strings.Contains(out, "eu-1b") {
		t.Errorf("the new node is not in its zone: %s", out)
	}
	checkStatsD(t, f)
}

// checkOTLP requires the Service's standard ports to lead to an agent that asks for a token.
func checkOTLP(t *testing.T, f fleet) {
	p, served := f.pods[0], get[core.Service](f.cluster, inNamespace+"/services/peerstat").Spec.Ports
	for _, standard := range []int32{4317, 4318} {
		name := served[slices.IndexFunc(served, func(s core.ServicePort) bool { return s.Port == standard })].TargetPort.StrVal
		ports := p.Spec.Containers[0].Ports
		target := ports[slices.IndexFunc(ports, func(c core.ContainerPort) bool { return c.Name == name })]
		reply, err := http.Post(fmt.Sprintf("http://%s:%d/v1/metrics", p.ip, target.ContainerPort), "application/json", nil)
		testtool.Must(t, err)
		if reply.Body.Close(); reply.StatusCode != http.StatusUnauthorized {
			t.Errorf("port %d replies %s", standard, reply.Status)
		}
	}
}

// checkStatsD adds the component, and requires a line that is sent to a node's socket to count.
func checkStatsD(t *testing.T, f fleet) {
	run(t, "sh", "-ec", `cp -r statsd "$0"; echo "components: [statsd]" >> "$0/kustomization.yaml"`, f.manifests)
	f.apply(f.manifests)
	f.settle("a rolling update to a StatsD socket", len(f.pods))
	path := testtool.SocketPath(t)
	testtool.Must(t, os.Symlink(f.pods[0].dir+"/volumes/statsd/statsd.sock", path))
	socket, err := net.Dial("unixgram", path)
	testtool.Must(t, err)
	defer socket.Close()
	f.until(func() (bool, string) {
		_, err := socket.Write([]byte("depth:7|g"))
		testtool.Must(t, err)
		depth := f.answer(f.pods[1], client.Query{}).Gauges["depth"]
		return depth.Max == 7 && depth.Incomplete == 0, fmt.Sprintf("the gauge is %+v", depth)
	})
}

// checkAgents requires each agent to have its node's name and zone, and no problem.
func checkAgents(t *testing.T, f fleet) {
	for _, p := range f.pods {
		reader := f.client(p, "read-token")
		defer reader.Close()
		if p.Spec.Priority == nil || *p.Spec.Priority < 1e9 {
			t.Errorf("%s has no high priority", p.Name)
		}
		region := zones[p.Spec.NodeName[len("node")]-'0']
		if region == "" {
			region = "default"
		}
		f.until(func() (bool, string) {
			s, err := reader.Status(t.Context())
			return err == nil && s.Name == p.Spec.NodeName && s.Region == region && len(s.Problems) == 0, fmt.Sprintf("%s in %s has the status %+v, %v", p.Spec.NodeName, region, s, err)
		})
	}
	if out := f.exec(f.pods[0], "peerstat", "answer"); !strings.Contains(out, "converged") {
		t.Errorf("the command in the pod printed %s", out)
	}
}

// checkAccess requires the account to have only what finding a zone takes, and the agent not to have the account.
func checkAccess(t *testing.T, f fleet) {
	for request, allowed := range map[string]bool{"get nodes": true, "list nodes": false, "get nodes --subresource=proxy": false, "get secrets": false, "get pods": false} {
		out, _ := try(nil, append([]string{"kubectl", "--as", "system:serviceaccount:peerstat:peerstat", "auth", "can-i"}, strings.Fields(request)...)...)
		if want := map[bool]string{true: "yes\n", false: "no\n"}[allowed]; out != want {
			t.Errorf("may the account %s? Want %q, got %q", request, want, out)
		}
	}
	if _, err := os.Stat(f.pods[0].agent.root + "/var/run/secrets"); !os.IsNotExist(err) {
		t.Errorf("the agent has a service account: %v", err)
	}
}

// checkTLS requires every Service that crosses nodes, but for gossip, to lead to HTTPS with the certificate that the docs make.
func checkTLS(t *testing.T, f fleet) {
	certificate, err := os.ReadFile(f.manifests + "/secrets/tls.crt")
	testtool.Must(t, err)
	token, err := os.ReadFile(f.manifests + "/secrets/read-token")
	testtool.Must(t, err)
	trusted, read := x509.NewCertPool(), 0
	trusted.AppendCertsFromPEM(certificate)
	for _, service := range get[core.ServiceList](f.cluster, inNamespace+"/services").Items {
		port := service.Spec.Ports[0]
		if port.Protocol == core.ProtocolUDP || *service.Spec.InternalTrafficPolicy == core.ServiceInternalTrafficPolicyLocal {
			continue
		}
		for _, p := range f.pods {
			ports := p.Spec.Containers[0].Ports
			target := ports[slices.IndexFunc(ports, func(c core.ContainerPort) bool { return c.Name == port.TargetPort.StrVal })]
			reader, err := client.New(client.Config{
				Address: fmt.Sprint(p.ip, ":", target.ContainerPort), Token: strings.TrimSpace(string(token)),
				TLS: &tls.Config{RootCAs: trusted, ServerName: service.Name + ".peerstat.svc"},
			})
			testtool.Must(t, err)
			_, err = reader.Status(t.Context())
			testtool.Must(t, err)
			reader.Close()
			read++
		}
	}
	if read == 0 {
		t.Error("no Service leads to other nodes' agents")
	}
}
