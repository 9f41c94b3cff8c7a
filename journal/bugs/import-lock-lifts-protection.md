# `import.lock` lifted a topic's protection

**Who found it.** An independent test of the operator's tools.

**How it showed.** A topic with `deletion.protection=true` was given `import.lock=true`, and could then be trimmed to its end. It still showed that it was protected.

**The cause.** DeleteRecords let any locked topic be trimmed, so that a copy could follow its source's start, and asked that before it asked about protection.

**The fix.** A protected topic is never trimmed. An import gives a copy its source's protection with the unlock, and not at its creation. If a locked topic is protected all the same and has a trim to follow, the import stops and says so.

To refuse the lock to a protected topic was weighed, and not built. It leaves the hole open in the other order, and a cutover could not lock such a topic again.

**The test** is `TestAnImportsLockLiftsNoProtection`.

**The cost.** A copy is not protected before its cutover. An import of a protected topic that an earlier build began may stop once, until that setting is removed from the copy.
