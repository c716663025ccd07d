// A library for LD_PRELOAD. Reads of the second page of the file $UNREADABLE_FILE fail with EIO, until a write to that page
// removes this name of the file.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static const off_t SECTOR_OFFSET = 4096;

static int includes_sector(int descriptor, size_t length, off_t offset) {
    struct stat actual, expected;
    return offset <= SECTOR_OFFSET && offset + (off_t)length > SECTOR_OFFSET && fstat(descriptor, &actual) == 0 &&
           stat(getenv("UNREADABLE_FILE"), &expected) == 0 && actual.st_ino == expected.st_ino && actual.st_dev == expected.st_dev;
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off_t offset) {
    if (includes_sector(descriptor, length, offset)) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, descriptor, buffer, length, offset);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off_t offset) {
    if (includes_sector(descriptor, length, offset)) {
        unlink(getenv("UNREADABLE_FILE"));
    }
    return syscall(SYS_pwrite64, descriptor, buffer, length, offset);
}
