/* Linked last, so that TenantProgram.java can replace the last function body of the module. */
#include <stdint.h>

uint64_t mix_for_tenant(uint64_t digest) { return digest; }
