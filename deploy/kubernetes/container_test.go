package kubernetes

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	core "k8s.io/api/core/v1"

	"peerstat/internal/testtool"
)

// image is what deploy/build made, as tools that did not make it read it.
type image struct {
	root   string
	Config struct{ Entrypoint, Env []string }
}

func unpackImage(c *cluster) image {
	archive := "oci-archive:" + os.Getenv(distVariable) + "/peerstat_0.2.0_oci.tar"
	run(c.t, "skopeo", "copy", archive, "oci:"+c.dir+"/layout:image")
	run(c.t, "umoci", "unpack", "--image", c.dir+"/layout:image", c.dir+"/bundle")
	unpacked := image{root: c.dir + "/bundle/rootfs"}
	testtool.Must(c.t, json.Unmarshal([]byte(run(c.t, "skopeo", "inspect", "--config", archive)), &unpacked))
	return unpacked
}

// makeVolumes fills a folder for each of the pod's volumes, with the modes and the group that a kubelet gives.
func (k *kubelet) makeVolumes(p *pod) {
	group := int(*p.Spec.SecurityContext.FSGroup)
	for _, v := range p.Spec.Volumes {
		dir := filepath.Join(p.dir, "volumes", v.Name)
		testtool.Must(k.t, os.MkdirAll(dir, 0o755))
		file := func(name, text string, mode *int32) {
			path := write(k.t, filepath.Join(dir, name), text)
			testtool.Must(k.t, os.Chown(path, 0, group))
			testtool.Must(k.t, os.Chmod(path, fs.FileMode(*mode)))
		}
		switch {
		case v.EmptyDir != nil:
			testtool.Must(k.t, os.Chmod(dir, 0o777))
		case v.HostPath != nil: // It stays root's.
		case v.Secret != nil:
			for name, text := range get[core.Secret](k.cluster, inNamespace+"/secrets/"+v.Secret.SecretName).Data {
				file(name, string(text), v.Secret.DefaultMode)
			}
		case v.Projected != nil:
			for _, source := range v.Projected.Sources {
				if token := source.ServiceAccountToken; token != nil {
					file(token.Path, k.kubectl("create", "token", p.Spec.ServiceAccountName, fmt.Sprintf("--duration=%ds", *token.ExpirationSeconds),
						"--bound-object-kind=Pod", "--bound-object-name", p.Name, "--bound-object-uid", string(p.UID)), v.Projected.DefaultMode)
					continue
				}
				for _, item := range source.ConfigMap.Items {
					file(item.Path, k.configMap(source.ConfigMap.Name)[item.Key], v.Projected.DefaultMode)
				}
			}
		default:
			k.t.Fatalf("the test cannot make the volume %+v", v)
		}
	}
}

func (k *kubelet) configMap(name string) map[string]string {
	return get[core.ConfigMap](k.cluster, inNamespace+"/configmaps/"+name).Data
}

// container is a file system and an environment in which to run programs.
type container struct {
	pod  *pod
	root string
	env  []string
	args []string
}

// makeContainer mounts the image, read-only, with the container's volumes.
func (k *kubelet) makeContainer(p *pod, spec core.Container) container {
	c := container{pod: p, root: filepath.Join(p.dir, spec.Name)}
	run(k.t, "cp", "-al", k.image.root, c.root)
	write(k.t, c.root+"/etc/resolv.conf", resolvConf)
	for _, m := range spec.VolumeMounts {
		testtool.Must(k.t, os.MkdirAll(c.root+m.MountPath, 0o755))
	}
	bind := func(from, to string, readOnly bool) {
		testtool.Must(k.t, syscall.Mount(from, to, "", syscall.MS_BIND, ""))
		if readOnly {
			testtool.Must(k.t, syscall.Mount("", to, "", syscall.MS_BIND|syscall.MS_REMOUNT|syscall.MS_RDONLY, ""))
		}
	}
	bind(c.root, c.root, *spec.SecurityContext.ReadOnlyRootFilesystem)
	for _, m := range spec.VolumeMounts {
		bind(filepath.Join(p.dir, "volumes", m.Name), c.root+m.MountPath, m.ReadOnly)
	}

	// The Services' variables are set whatever enableServiceLinks says, since a manifest of the user's own may have them.
	c.env = append([]string{"KUBERNETES_SERVICE_HOST=" + gateway, "KUBERNETES_SERVICE_PORT=6443", "PEERSTAT_SERVICE_HOST=10.96.0.9",
		"PEERSTAT_SERVICE_PORT_HTTP=7480", "PEERSTAT_PORT=tcp://10.96.0.9:7480", "PEERSTAT_PORT_7480_TCP_ADDR=10.96.0.9"}, k.image.Config.Env...)
	for _, from := range spec.EnvFrom {
		for name, value := range k.configMap(from.ConfigMapRef.Name) {
			c.env = append(c.env, name+"="+value)
		}
	}
	var references []string
	for _, v := range spec.Env {
		if v.ValueFrom != nil {
			v.Value = map[string]string{"spec.nodeName": p.Spec.NodeName, "status.podIP": p.ip}[v.ValueFrom.FieldRef.FieldPath]
		}
		c.env, references = append(c.env, v.Name+"="+v.Value), append(references, "$("+v.Name+")", v.Value)
	}
	c.args = append(c.args, k.image.Config.Entrypoint...)
	for _, arg := range spec.Args {
		c.args = append(c.args, strings.NewReplacer(references...).Replace(arg))
	}
	return c
}

// command runs a program of the image as the pod's user, in the pod's network, with no way to gain privileges.
func (k *kubelet) command(c container, args ...string) *exec.Cmd {
	user := c.pod.Spec.SecurityContext
	cmd := exec.Command(testtool.Need(k.t, "ip"), append([]string{"netns", "exec", c.pod.Name, testtool.Need(k.t, "setpriv"), "--no-new-privs",
		testtool.Need(k.t, "chroot"), fmt.Sprintf("--userspec=%d:%d", *user.RunAsUser, *user.RunAsGroup),
		fmt.Sprintf("--groups=%d", *cmp.Or(user.FSGroup, user.RunAsGroup)), c.root}, args...)...)
	cmd.Env = c.env
	return cmd
}
