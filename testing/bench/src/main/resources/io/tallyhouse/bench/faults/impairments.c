/* Preloaded into one node, to give that process alone a wrong clock, or a slow, hung or full disk. See Impairments.java. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define REAL(name) ({ static __typeof__(name) *real; real ? real : (real = dlsym(RTLD_NEXT, #name)); })

static struct controls {
  _Atomic int64_t clock_step_seconds, sync_delay_micros, space_is_limited, free_bytes, syncs_hang, reads_hang;
} unimpaired, *controls = &unimpaired;
static const char *disk;

__attribute__((constructor)) static void map_controls(void) {
  const char *path = getenv("TALLYHOUSE_IMPAIRMENTS");
  disk = getenv("TALLYHOUSE_IMPAIRED_DISK");
  int file = path && disk ? open(path, O_RDWR | O_CLOEXEC) : -1;
  if (file >= 0) {
    controls = mmap(NULL, sizeof *controls, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
  }
}

int clock_gettime(clockid_t clock, struct timespec *now) {
  int result = REAL(clock_gettime)(clock, now);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    now->tv_sec += controls->clock_step_seconds;
  }
  return result;
}

int gettimeofday(struct timeval *restrict now, void *restrict zone) {
  int result = REAL(gettimeofday)(now, zone);
  now->tv_sec += controls->clock_step_seconds;
  return result;
}

static void hang_while(_Atomic int64_t *control) {
  while (*control) {
    usleep(20000);
  }
}

static void delay_sync(void) {
  hang_while(&controls->syncs_hang);
  if (controls->sync_delay_micros > 0) {
    usleep(controls->sync_delay_micros);
  }
}

int fsync(int file) { return delay_sync(), REAL(fsync)(file); }

int fdatasync(int file) { return delay_sync(), REAL(fdatasync)(file); }

static int is_on_disk(const char *path) { return strncmp(path, disk, strlen(disk)) == 0; }

static int is_open_on_disk(int file) {
  char link[32], path[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  return readlink(link, path, sizeof path - 1) >= 0 && is_on_disk(path);
}

ssize_t pread(int file, void *bytes, size_t count, off_t offset) {
  if (controls->reads_hang && is_open_on_disk(file)) {
    hang_while(&controls->reads_hang);
  }
  return REAL(pread)(file, bytes, count, offset);
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) { return pread(file, bytes, count, offset); }

static int is_limited(const char *path) { return controls->space_is_limited && is_on_disk(path); }

/* As on a real disk, only growth needs room. A negative offset means the file's own. */
static int lacks_room(int file, off_t offset, size_t count) {
  struct stat status;
  if (!controls->space_is_limited || fstat(file, &status) != 0 || !S_ISREG(status.st_mode) || !is_open_on_disk(file)) {
    return 0;
  }
  if (offset < 0) {
    offset = fcntl(file, F_GETFL) & O_APPEND ? status.st_size : lseek(file, 0, SEEK_CUR);
  }
  int64_t growth = offset + (int64_t) count - status.st_size;
  if (growth > 0 && (controls->free_bytes -= growth) < 0) {
    controls->free_bytes += growth;
    errno = ENOSPC;
    return 1;
  }
  return 0;
}

ssize_t write(int file, const void *bytes, size_t count) {
  return lacks_room(file, -1, count) ? -1 : REAL(write)(file, bytes, count);
}

ssize_t writev(int file, const struct iovec *parts, int count) {
  size_t total = 0;
  for (int index = 0; index < count; index++) {
    total += parts[index].iov_len;
  }
  return lacks_room(file, -1, total) ? -1 : REAL(writev)(file, parts, count);
}

ssize_t pwrite(int file, const void *bytes, size_t count, off_t offset) {
  return lacks_room(file, offset, count) ? -1 : REAL(pwrite)(file, bytes, count, offset);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) { return pwrite(file, bytes, count, offset); }

int unlink(const char *path) {
  struct stat status;
  if (is_limited(path) && stat(path, &status) == 0 && status.st_nlink == 1) {
    controls->free_bytes += status.st_size;
  }
  return REAL(unlink)(path);
}

int statvfs(const char *restrict path, struct statvfs *restrict status) {
  int result = REAL(statvfs)(path, status);
  if (result == 0 && is_limited(path)) {
    status->f_bavail = status->f_bfree = controls->free_bytes > 0 ? controls->free_bytes / status->f_frsize : 0;
  }
  return result;
}

int statvfs64(const char *restrict path, struct statvfs64 *restrict status) { return statvfs(path, (struct statvfs *) status); }
