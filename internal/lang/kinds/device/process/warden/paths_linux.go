package warden

import (
	"strconv"
	"syscall"
	"unsafe"
)

// Package syscall lacks these.
const (
	sysOpenat2                                     = 437
	openPath                                       = 0x200000 | syscall.O_CLOEXEC
	resolveNoMagic, resolveNoLinks, resolveBeneath = 0x2, 0x4, 0x8
)

// FolderVariable names the variable for one of the folders between which a confined command may move files. They count from 0.
func FolderVariable(n int) string { return "BODYLINE_FOLDER_" + strconv.Itoa(n) }

// folders has a descriptor for each of those, by its true path with a slash at the end.
type folders map[string]int

func openFolders() folders {
	opened := folders{}
	for n := 0; ; n++ {
		path, listed := syscall.Getenv(FolderVariable(n))
		if !listed {
			return opened
		}
		if fd, err := syscall.Open(path, openPath, 0); err == nil {
			opened[pathOf(fd)+"/"] = fd
		}
	}
}

// pathOf is empty if the kernel does not say.
func pathOf(fd int) string { return target("/proc/self/fd/" + strconv.Itoa(fd)) }

func target(link string) string {
	text := make([]byte, syscall.PathMax)
	n, _ := syscall.Readlink(link, text)
	return string(text[:max(n, 0)])
}

// truePath follows links, and is empty if that leads nowhere. So it is for one such as /dev/fd/3, which would here mean a file of the warden's.
func truePath(path string) string {
	fd, errno := openFrom(workingFolder, path, resolveNoMagic)
	if errno != 0 {
		return ""
	}
	defer syscall.Close(int(fd))
	return pathOf(int(fd))
}

func openFrom(folder uintptr, path string, resolve uint64) (uintptr, syscall.Errno) {
	how := struct{ flags, mode, resolve uint64 }{flags: openPath, resolve: resolve}
	fd, _, errno := syscall.Syscall6(sysOpenat2, folder, uintptr(cText(path)), uintptr(unsafe.Pointer(&how)), unsafe.Sizeof(how), 0, 0)
	return fd, errno
}

// split leaves the slashes that end a path on its last name.
func split(path string) (parent, name string) {
	at := max(len(path)-1, 0)
	for at > 0 && (path[at-1] != '/' || path[at] == '/') {
		at--
	}
	return path[:at], path[at:]
}

// caller is the folder in /proc of a thread that waits for an answer.
type caller string

func callerOf(r *request) caller { return caller("/proc/" + strconv.Itoa(int(r.thread))) }

// path reads a path from the caller's memory, and returns it without links, but for the last name unless it is to follow that.
func (c caller) path(base, address uint64, follow bool) string {
	path := c.text(address)
	switch fd := int32(base); {
	case path == "":
		return ""
	case path[0] == '/':
		path = c.withoutDescriptor(path, follow)
	case uintptr(fd) == workingFolder:
		path = target(string(c)+"/cwd") + "/" + path
	default:
		path = target(string(c)+"/fd/"+strconv.Itoa(int(fd))) + "/" + path
	}
	if follow {
		return truePath(path)
	}
	parent, name := split(path)
	return truePath(parent) + "/" + name
}

// withoutDescriptor replaces the start of a path such as /dev/fd/3/a by what the caller has open there.
func (c caller) withoutDescriptor(path string, follow bool) string {
	for _, folder := range []string{"/dev/fd/", "/proc/self/fd/"} {
		if len(path) <= len(folder) || path[:len(folder)] != folder {
			continue
		}
		end := len(folder)
		for end < len(path) && path[end] != '/' {
			end++
		}
		if open := target(string(c) + "/fd/" + path[len(folder):end]); open != "" && open[0] == '/' && (follow || end < len(path)) {
			return open + path[end:]
		}
	}
	return path
}

// text is empty if it cannot be read.
func (c caller) text(address uint64) string {
	memory, err := syscall.Open(string(c)+"/mem", syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	defer syscall.Close(memory)
	data := make([]byte, syscall.PathMax)
	n, _ := syscall.Pread(memory, data, int64(address))
	for i := range n {
		if data[i] == 0 {
			return string(data[:i])
		}
	}
	return ""
}

// entry is a name in an open folder, which lies within one of the command's.
type entry struct {
	within, name string
	parent       uintptr
}

// find returns nil for a path outside the folders. The kernel sees to it that no link or ".." leads out of them, even one that is made meanwhile.
func (f folders) find(path string) *entry {
	parent, name := split(path)
	e := &entry{name: name}
	for folder := range f {
		if len(folder) > len(e.within) && len(parent) >= len(folder) && parent[:len(folder)] == folder {
			e.within = folder
		}
	}
	if e.within == "" {
		return nil
	}
	fd, errno := openFrom(uintptr(f[e.within]), parent[len(e.within):]+".", resolveNoLinks|resolveBeneath)
	if e.parent = fd; errno != 0 {
		return nil
	}
	return e
}

func (e *entry) close() {
	if e != nil {
		_ = syscall.Close(int(e.parent))
	}
}
