package kubernetes

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	core "k8s.io/api/core/v1"

	"peerstat/internal/testtool"
)

const inNamespace = "/api/v1/namespaces/peerstat"

// kubelet runs the pods of every node. It works only while the test waits in until.
type kubelet struct {
	*cluster
	image image
	dns   resolver
	// pods run the agent, and starting ones the init container.
	pods, starting []*pod
	made           int
	// meanwhile, if set, runs after each look at the pods.
	meanwhile func()
	// doomed are pods that were deleted all at once, so that none stays to take their readings.
	doomed []*pod
}

type pod struct {
	core.Pod
	ip, dir string
	agent   container
	process *testtool.Process
	ready   bool
	// stopBy is set once the pod has had SIGTERM.
	stopBy time.Time
}

// until runs the pods until check is done.
func (k *kubelet) until(check func() (done bool, complaint string)) {
	k.t.Helper()
	testtool.Within(k.t, patience, func() (bool, string) {
		time.Sleep(100 * time.Millisecond)
		if k.sync(); k.meanwhile != nil {
			k.meanwhile()
		}
		return check()
	})
}

func (k *kubelet) sync() {
	k.dns.renew(k.cluster)
	for _, wanted := range get[core.PodList](k.cluster, inNamespace+"/pods").Items {
		at := slices.IndexFunc(k.pods, func(p *pod) bool { return p.UID == wanted.UID })
		early := slices.IndexFunc(k.starting, func(p *pod) bool { return p.UID == wanted.UID })
		switch {
		case early >= 0:
			if k.initialize(k.starting[early], wanted.DeletionTimestamp != nil) {
				k.starting = slices.Delete(k.starting, early, early+1)
			}
		case at >= 0 && wanted.DeletionTimestamp != nil:
			if k.stop(k.pods[at]) {
				k.pods = slices.Delete(k.pods, at, at+1)
			}
		case wanted.DeletionTimestamp != nil:
			k.remove(wanted)
		case at >= 0:
			k.probe(k.pods[at])
		case wanted.Spec.NodeName != "":
			k.starting = append(k.starting, k.start(wanted))
		}
	}
}

// start gives the pod a new address, and starts its init container.
func (k *kubelet) start(wanted core.Pod) *pod {
	k.made++
	p := &pod{Pod: wanted, ip: fmt.Sprintf("10.88.1.%d", k.made), dir: filepath.Join(k.dir, wanted.Name)}
	run(k.t, "sh", "-ec", `ip netns add $0; ip link add name $1 type veth peer name eth0 netns $0; ip link set $1 master pods up
		ip -n $0 address add $2/16 dev eth0; ip -n $0 link set eth0 up; ip -n $0 link set lo up`, p.Name, fmt.Sprint("pod", k.made), p.ip)
	k.report(p)
	k.makeVolumes(p)
	c := k.makeContainer(p, p.Spec.InitContainers[0])
	p.process = testtool.Start(k.t, k.command(c, c.args...))
	return p
}

// initialize starts the agent once the init container has ended. It reports whether the pod is past that, or gone.
func (k *kubelet) initialize(p *pod, deleted bool) bool {
	if deleted {
		p.process.Kill()
		run(k.t, "ip", "netns", "delete", p.Name)
		k.remove(p.Pod)
		return true
	}
	select {
	case <-p.process.Exited:
		if !p.process.ProcessState.Success() {
			k.t.Fatalf("the init container of %s ended with %s", p.Name, p.process.ProcessState)
		}
		p.agent = k.makeContainer(p, p.Spec.Containers[0])
		k.startAgent(p)
		k.pods = append(k.pods, p)
		return true
	default:
		return false
	}
}

// awaitObstacle waits until the init container on a node says that it holds the agent back.
func (k *kubelet) awaitObstacle(node, why string) {
	k.t.Helper()
	k.until(func() (bool, string) {
		waits := func(p *pod) bool { return p.Spec.NodeName == node && strings.Contains(p.process.Text(), why) }
		return slices.ContainsFunc(k.starting, waits), "no pod waits on " + node
	})
}

func (k *kubelet) startAgent(p *pod) {
	p.process = testtool.Start(k.t, k.command(p.agent, p.agent.args...))
	p.process.Await(k.t, "agent started")
}

// probe fails the test where a kubelet would restart the agent.
func (k *kubelet) probe(p *pod) {
	spec := p.Spec.Containers[0]
	passes := func(probe *core.Probe) bool {
		port := slices.IndexFunc(spec.Ports, func(port core.ContainerPort) bool { return port.Name == probe.HTTPGet.Port.StrVal })
		client := http.Client{Timeout: time.Duration(probe.TimeoutSeconds) * time.Second}
		reply, err := client.Get(fmt.Sprintf("http://%s:%d%s", p.ip, spec.Ports[port].ContainerPort, probe.HTTPGet.Path))
		return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
	}
	if !passes(spec.LivenessProbe) {
		k.t.Fatalf("%s failed its liveness probe", p.Name)
	}
	if ready := passes(spec.ReadinessProbe); ready != p.ready {
		p.ready = ready
		k.report(p)
	}
}

func (k *kubelet) report(p *pod) {
	ready := map[bool]core.ConditionStatus{true: core.ConditionTrue, false: core.ConditionFalse}[p.ready]
	k.kubectl("patch", "pod", p.Name, "--subresource=status", "-p", fmt.Sprintf(`{"status":{"phase":"Running","podIP":%q,"podIPs":[{"ip":%[1]q}],
		"conditions":[{"type":"Ready","status":%q,"lastTransitionTime":%q}]}}`, p.ip, ready, time.Now().UTC().Format(time.RFC3339)))
}

// stop reports whether the pod is gone. Its agent must exit cleanly within the grace period, or if it is doomed may report its loss.
func (k *kubelet) stop(p *pod) bool {
	if p.stopBy.IsZero() {
		p.process.Signal(k.t, syscall.SIGTERM)
		p.stopBy = time.Now().Add(time.Duration(*p.Spec.TerminationGracePeriodSeconds) * time.Second)
	}
	select {
	case <-p.process.Exited:
		reportsLoss := p.process.ProcessState.ExitCode() == 6 && slices.Contains(k.doomed, p)
		if !p.process.ProcessState.Success() && !reportsLoss {
			k.t.Fatalf("%s ended with %s", p.Name, p.process.ProcessState)
		}
		run(k.t, "ip", "netns", "delete", p.Name)
		k.remove(p.Pod)
		return true
	default:
		if time.Now().After(p.stopBy) {
			k.t.Fatalf("%s has outlasted its grace period", p.Name)
		}
		return false
	}
}

func (k *kubelet) remove(p core.Pod) {
	k.kubectl("delete", "pod", p.Name, "--grace-period=0", "--force", "--ignore-not-found")
}
