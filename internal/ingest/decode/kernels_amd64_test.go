package decode

// withEachKernel runs a test with the loops that this processor uses, and with the plain ones.
func withEachKernel(test func()) {
	had := hasAVX512
	defer func() { hasAVX512 = had }()
	test()
	hasAVX512 = false
	test()
}
