# Sparse images were charged a ninth of their memory

**Found by** an independent, model-run test of the sandbox and tenant isolation. About 2,265 modules whose initializer writes one byte in every 512 ended all nodes.

**Cause.** The pool was not charged the 8 bytes that locate each run of an image.

**Fix.** `getLoadedBytes` counts them, and 1 KiB for a module's fixed objects. The stored `imageBytes`, and so the quota `module-bytes`, are unchanged.

**Cost.** None for ordinary modules. A cluster that has already accepted more modules than its heap holds needs a higher `memory-mib` to start.

**Test.** `LoadedBytesTest`.
