// Package birth tells when a file was made. That tells it from a copy, and from a later file that is given its inode.
package birth
