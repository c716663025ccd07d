// A library for LD_PRELOAD. It adds the seconds in the target of the symbolic link $CLOCK_OFFSET_LINK to the wall clock.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = (int)syscall(SYS_clock_gettime, clock, time);
    char offset_text[32] = {0};
    if (clock == CLOCK_REALTIME && readlink(getenv("CLOCK_OFFSET_LINK"), offset_text, sizeof offset_text - 1) > 0) {
        time->tv_sec += atol(offset_text);
    }
    return result;
}
