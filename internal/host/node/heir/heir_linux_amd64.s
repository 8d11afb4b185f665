#include "textflag.h"

// The child has its parent's stack, and so uses only registers.
TEXT ·spawn(SB), NOSPLIT, $0-16
	MOVQ pipe+0(FP), R12
	MOVQ linger+8(FP), R13
	MOVQ $0x100, DI // CLONE_VM
	XORL SI, SI
	MOVQ $56, AX    // clone
	SYSCALL
	TESTQ AX, AX
	JEQ  child
	RET

child:
	MOVQ R12, DI
	XORL SI, SI
	MOVQ $33, AX // dup2
	SYSCALL
	MOVQ $1, DI
	MOVQ $-1, SI
	XORL DX, DX
	MOVQ $436, AX // close_range
	SYSCALL
	TESTQ AX, AX
	JNE  exit
	XORL DI, DI
	MOVQ R13, SI
	MOVQ $1, DX
	XORL AX, AX  // read, which gets nothing
	SYSCALL
	MOVQ R13, DI
	XORL SI, SI
	MOVQ $35, AX // nanosleep
	SYSCALL

exit:
	XORL DI, DI
	MOVQ $60, AX // exit
	SYSCALL
	JMP  exit
